package history

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
)

const (
	formatName = "gulmora-history"
	// Each formatVersion has added optional fields to the records of the previous one.
	formatVersion = 3
	// maxLineByteCount limits one line of a history.
	maxLineByteCount = 64 << 10
	idLength         = 10
	batchLineCount   = 256
)

// header is the first line of a history.
type header struct {
	Format        string `json:"format"`
	FormatVersion int    `json:"format_version"`
	// ID is random, and identifies the clock of the history's times.
	ID string `json:"id"`
}

// Writer writes one generator's history. It is safe for concurrent use.
type Writer struct {
	mutex sync.Mutex
	file  *os.File
	// buffer retains the first write error, which Close returns.
	buffer *bufio.Writer
}

// Create creates or truncates the history at path.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	writer := &Writer{file: file, buffer: bufio.NewWriterSize(file, maxLineByteCount)}
	if err := writer.writeLine(header{formatName, formatVersion, rand.Text()[:idLength]}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return writer, nil
}

// Write appends one record.
func (w *Writer) Write(record *Record) error { return w.writeLine(record) }

func (w *Writer) writeLine(value any) error {
	line, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode history line: %w", err)
	}
	line = append(line, '\n')
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// Flushing between lines keeps the history of a killed generator readable.
	if w.buffer.Available() < len(line) {
		err = w.buffer.Flush()
	}
	if err == nil {
		_, err = w.buffer.Write(line)
	}
	if err != nil {
		return fmt.Errorf("write history: %w", err)
	}
	return nil
}

// Close flushes and closes the file.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := errors.Join(w.buffer.Flush(), w.file.Close()); err != nil {
		return fmt.Errorf("close history: %w", err)
	}
	return nil
}

type lineBatch struct {
	firstLineNumber int
	lines           [][]byte
}

// Reader reads one history.
type Reader struct {
	// ID is the history's unique identifier.
	ID      string
	scanner *bufio.Scanner
}

// NewReader reads and checks the header.
func NewReader(input io.Reader) (*Reader, error) {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, maxLineByteCount), maxLineByteCount)
	if !scanner.Scan() {
		return nil, errors.Join(errors.New("line 1: missing history header"), scanner.Err())
	}
	var decoded header
	if err := json.Unmarshal(scanner.Bytes(), &decoded); err != nil {
		return nil, fmt.Errorf("line 1: invalid history header: %w", err)
	}
	if decoded.Format != formatName {
		return nil, fmt.Errorf("line 1: format is %q, expected %q", decoded.Format, formatName)
	}
	if err := core.CheckFormatVersion(decoded.FormatVersion, formatVersion); err != nil && decoded.FormatVersion != 1 && decoded.FormatVersion != 2 {
		return nil, fmt.Errorf("line 1: %w", err)
	}
	return &Reader{ID: decoded.ID, scanner: scanner}, nil
}

// Scan decodes the records in constant memory, with one goroutine for each
// visitor. Every record goes to exactly one visitor, in no particular order.
func (r *Reader) Scan(ctx context.Context, visitors ...func(*Record)) error {
	batches := make(chan lineBatch, len(visitors))
	group, ctx := errgroup.WithContext(ctx)
	for _, visit := range visitors {
		group.Go(func() error { return decodeBatches(batches, visit) })
	}
	group.Go(func() error {
		defer close(batches)
		return readBatches(ctx, r.scanner, batches)
	})
	return group.Wait()
}

func readBatches(ctx context.Context, scanner *bufio.Scanner, batches chan<- lineBatch) error {
	for lineNumber := 2; ; {
		batch := lineBatch{firstLineNumber: lineNumber}
		for len(batch.lines) < batchLineCount && scanner.Scan() {
			batch.lines = append(batch.lines, bytes.Clone(scanner.Bytes()))
			lineNumber++
		}
		if err := scanner.Err(); err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
		if len(batch.lines) == 0 {
			return nil
		}
		select {
		case batches <- batch:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func decodeBatches(batches <-chan lineBatch, visit func(*Record)) error {
	for batch := range batches {
		for index, line := range batch.lines {
			var record Record
			err := json.Unmarshal(line, &record)
			if err == nil {
				err = record.validate()
			}
			if err != nil {
				return fmt.Errorf("line %d: %w", batch.firstLineNumber+index, err)
			}
			visit(&record)
		}
	}
	return nil
}
