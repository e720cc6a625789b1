package query

// WrapEngine must precede the first query.
func (s *Service) WrapEngine(wrap func(Engine) Engine) { s.config.Engine = wrap(s.config.Engine) }
