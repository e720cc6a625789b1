package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
)

// Verify returns the violations that Check finds as one error. If there are any,
// it saves the history as JSON to a temporary file, which the error names.
func (h *History) Verify() error {
	var errs []error
	for _, violation := range Check(h) {
		errs = append(errs, fmt.Errorf("promise %q is broken: %s", violation.Promise, violation.Evidence))
	}
	if len(errs) == 0 {
		return nil
	}
	file, err := os.CreateTemp("", "sensorlog-history-*.json")
	if err != nil {
		return errors.Join(append(errs, err)...)
	}
	errs = append(errs, json.NewEncoder(file).Encode(h), file.Close(), fmt.Errorf("the history is in %s", file.Name()))
	return errors.Join(errs...)
}
