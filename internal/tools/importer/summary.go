package importer

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize"

	"github.com/juniper-grid/sensorlog/internal/tools/importer/reader"
)

// maxExamples bounds the findings of one kind that are kept.
const maxExamples = 20

// addFindings adds other, which is about the file at path, to f.
func addFindings(f *reader.Findings, path string, other reader.Findings) {
	f.Count += other.Count
	for _, example := range other.Examples[:min(len(other.Examples), maxExamples-len(f.Examples))] {
		example.Path = path
		f.Examples = append(f.Examples, example)
	}
}

// SkippedCounts holds the numbers of readings that were not written, because the cluster has the same value or another one.
type SkippedCounts struct {
	EqualCount int64 `json:"equal_count"`
	KeptCount  int64 `json:"kept_count"`
	// OverwrittenCount is the number of other readings that were not written, because a later row overwrites them.
	OverwrittenCount int64 `json:"overwritten_count"`
}

func (c *SkippedCounts) add(other SkippedCounts) {
	c.EqualCount += other.EqualCount
	c.KeptCount += other.KeptCount
	c.OverwrittenCount += other.OverwrittenCount
}

// Summary is the result of an import. After a resumed import it covers all attempts.
type Summary struct {
	IsDryRun     bool
	RowCount     int64 // Accepted rows.
	ReadingCount int64 // Their values, duplicates included.
	SeriesCount  int
	MissingCount int64 // Their empty cells.
	Rejected     reader.Findings
	SkippedCounts

	// ChangedCount and RepeatedCount are the readings whose series and timestamp occur earlier in
	// the import, with another or the same value. Overwriting has the rows of the former.
	ChangedCount, RepeatedCount int64
	Overwriting                 reader.Findings
	// RewrittenCount is the number of readings that a resumed import found absent at its end, and wrote again.
	RewrittenCount int64
}

// Print writes the summary for a terminal.
func (s *Summary) Print(output io.Writer) {
	verb := "Wrote"
	if s.IsDryRun {
		verb = "Would write"
	}
	fmt.Fprintf(output, "%s %s readings in %s series from %s rows; %s cells had no value.\n", verb,
		humanize.Comma(s.ReadingCount-s.EqualCount-s.KeptCount), humanize.Comma(int64(s.SeriesCount)), humanize.Comma(s.RowCount), humanize.Comma(s.MissingCount))
	if s.RewrittenCount > 0 {
		fmt.Fprintf(output, "Wrote %s readings again that the cluster no longer had after the interruption.\n", humanize.Comma(s.RewrittenCount))
	}
	if s.EqualCount > 0 {
		fmt.Fprintf(output, "Skipped %s readings that were already stored.\n", humanize.Comma(s.EqualCount))
	}
	if s.KeptCount > 0 {
		fmt.Fprintf(output, "Kept the stored values of %s readings that differ in the files.\n", humanize.Comma(s.KeptCount))
	}
	if duplicateCount := s.ChangedCount + s.RepeatedCount; duplicateCount > 0 {
		fmt.Fprintf(output, "Duplicates: %s changed a value and %s repeated one", humanize.Comma(s.ChangedCount), humanize.Comma(s.RepeatedCount))
		if s.Rejected.Count == 0 {
			fmt.Fprintf(output, ", which leaves %s readings", humanize.Comma(s.ReadingCount-duplicateCount))
		}
		fmt.Fprintln(output, ".")
	}
	printFindings(output, s.Overwriting, "overwrote an earlier row's values. If they are distinct events, import their file alone, and list in --tags all present tags and a column that tells them apart, which starts new series", 5)
	printFindings(output, s.Rejected, "were rejected", maxExamples)
}

func printFindings(output io.Writer, f reader.Findings, predicate string, maxListed int) {
	if f.Count == 0 {
		return
	}
	fmt.Fprintf(output, "%s rows %s:\n", humanize.Comma(f.Count), predicate)
	listed := f.Examples[:min(len(f.Examples), maxListed)]
	for _, example := range listed {
		fmt.Fprintln(output, " ", example)
	}
	if rest := f.Count - int64(len(listed)); rest > 0 {
		fmt.Fprintf(output, "  and %s more\n", humanize.Comma(rest))
	}
}
