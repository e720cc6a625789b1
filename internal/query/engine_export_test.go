package query

// WrapEngine must precede the first query.
func (s *Service) WrapEngine(wrap func(Engine) Engine) { s.config.Engine = wrap(s.config.Engine) }

func (s *Service) GetEngine() Engine { return s.config.Engine }

// CountLeaderlessShards returns the number of shards whose queries fail without retries.
func (s *Service) CountLeaderlessShards() int {
	return len(s.listLeaderlessShards())
}
