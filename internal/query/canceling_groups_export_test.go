package query

func (s *Service) SetMaxSpeculativeReadings(count uint64) { s.maxSpeculativeReadings = count }

// RemoveRemainderFilter returns request as an earlier release reads it.
func RemoveRemainderFilter(request []byte) (stripped []byte, hadFilter bool) {
	p, assigned, err := decodeRequest(request)
	if err != nil || p.aggregation.RemainderFilter == nil {
		return request, false
	}
	p.aggregation.RemainderFilter = nil
	return appendRequest(nil, p, assigned), true
}
