package reader

import "fmt"

// Finding is a message about one row.
type Finding struct {
	Path    string
	Line    int64
	Message string
}

// Findings is a count of rows, and the first of them.
type Findings struct {
	Count    int64
	Examples []Finding
}

// Add keeps every example, so that a block's rejections can all be logged.
func (f *Findings) Add(line int64, message string) {
	f.Count, f.Examples = f.Count+1, append(f.Examples, Finding{Line: line, Message: message})
}

func (f Finding) String() string { return fmt.Sprintf("%s:%d: %s", f.Path, f.Line, f.Message) }
