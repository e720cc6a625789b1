package metadata

// RetentionProblem says why data expires late or not at all, and what to do.
type RetentionProblem struct {
	Severity Severity `json:"severity"`
	Message  string   `json:"message"`
}

// AttachRetention supplies the node's reports while it leads the metadata group. getProblem does no I/O.
func (a *Agent) AttachRetention(getProblem func() RetentionProblem) {
	a.getRetentionProblem.Store(&getProblem)
}

func (a *Agent) reportRetention(report *nodeReport) {
	if getProblem := a.getRetentionProblem.Load(); getProblem != nil {
		report.RetentionProblem = (*getProblem)()
	}
}

func (list *problemList) addRetentionProblem(s Status) {
	if problem := s.RetentionProblem; problem.Message != "" {
		list.add(problem.Severity, retentionCondition, s.Metadata.Leader, "The node reports that "+problem.Message+".")
	}
}
