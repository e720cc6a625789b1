package security

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// copyFile is the content of copyFileName, as JSON in gzip, which has a checksum.
// Its states are encoded and decoded one at a time, because their JSON is as large as the table.
type copyFile struct {
	ClusterID string         `json:"cluster_id"`
	Cursor    logCursor      `json:"cursor"`
	States    []*scopedState `json:"-"`
}

func (f *copyFile) encode() ([]byte, error) {
	var content bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&content, gzip.BestSpeed) // The level is valid.
	err := errors.Join(f.writeJSON(writer), writer.Close())
	return content.Bytes(), err
}

// writeJSON leaves the errors of writes to writer, which must retain them.
func (f *copyFile) writeJSON(writer io.Writer) error {
	header, err := json.Marshal(f)
	if err != nil {
		return err
	}
	_, _ = fmt.Fprintf(writer, `%s,"states":[`, bytes.TrimSuffix(header, []byte("}")))
	encoder := json.NewEncoder(writer)
	for index, state := range f.States {
		if index > 0 {
			_, _ = io.WriteString(writer, ",")
		}
		if err := encoder.Encode(state); err != nil {
			return err
		}
	}
	_, err = io.WriteString(writer, "]}\n")
	return err
}

func decodeCopyFile(content []byte) (file copyFile, err error) {
	reader, err := gzip.NewReader(bytes.NewReader(content))
	if err != nil {
		return file, err
	}
	decoder := json.NewDecoder(reader)
	_, err = decoder.Token() // The opening brace.
	for err == nil && decoder.More() {
		var key json.Token
		key, err = decoder.Token()
		switch key {
		case "cluster_id":
			err = decoder.Decode(&file.ClusterID)
		case "cursor":
			err = decoder.Decode(&file.Cursor)
		case "states":
			file.States, err = decodeStates(decoder)
		default:
			err = errors.Join(err, decoder.Decode(new(json.RawMessage)))
		}
	}
	if err == nil {
		_, err = decoder.Token() // The closing brace.
	}
	if err == nil {
		_, err = io.Copy(io.Discard, reader) // The checksum is verified at the end.
	}
	return file, err
}

// decodeStates reads an array or null.
func decodeStates(decoder *json.Decoder) (states []*scopedState, err error) {
	if opening, err := decoder.Token(); err != nil || opening == nil {
		return nil, err
	}
	for decoder.More() {
		state := new(scopedState)
		if err := decoder.Decode(state); err != nil {
			return nil, err
		}
		states = append(states, state)
	}
	_, err = decoder.Token()
	return states, err
}
