package retention

// WriteFloor returns the timestamp below which no series may be written, according to this node's cluster map.
// That may be outdated in both directions, so only a shard's leader refuses a row.
func (s *Service) WriteFloor() int64 {
	current := s.current.Load()
	if current.Keep != "" {
		return current.Floors.Rollups
	}
	return current.Floors.Readings
}
