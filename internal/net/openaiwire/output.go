package openaiwire

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tidwall/gjson"
)

// OutputKind says how to read an Output's Data.
type OutputKind byte

const (
	// OutputPrelude is the encoded events, if any, that precede the first text. It
	// starts a response that another worker can continue until an OutputLiteral. Its TokenCount is the
	// prompt's, or 0 if that is unknown.
	OutputPrelude OutputKind = iota + 1
	// OutputTemplate is an encoded event without its text. It applies to each later OutputText.
	OutputTemplate
	// OutputText is records, each of which stands for one event. All of a
	// response's records together are its checkpoint.
	OutputText
	// OutputLiteral is encoded events. The checkpoint omits them, so no worker can
	// continue the response afterward.
	OutputLiteral
)

// Output is a part of a streamed response, in the compact form in which it
// travels between nodes. An Expander restores the events.
type Output struct {
	Kind       OutputKind
	TokenCount int
	Data       []byte
}

// CountNewTokens returns the number of generated tokens in o.
func (o Output) CountNewTokens() int {
	if o.Kind == OutputPrelude {
		return 0
	}
	return o.TokenCount
}

// textPlaceholder marks the position of the text in a template. JSON cannot contain it.
const textPlaceholder = 0

// NewTemplate returns the template of events that have their text between prefix and suffix.
func NewTemplate(prefix, suffix []byte) Output {
	return Output{Kind: OutputTemplate, Data: slices.Concat(prefix, []byte{textPlaceholder}, suffix)}
}

// NewEmptyTemplate returns the template under which the text of each record is one encoded event, a KeepAlive, or nothing.
func NewEmptyTemplate() Output { return NewTemplate(nil, nil) }

// IsTemplateOfWholeEvents reports whether o has the events of the next record, which then needs no text.
func (o Output) IsTemplateOfWholeEvents() bool {
	return o.Kind == OutputTemplate && bytes.HasSuffix(o.Data, []byte{'\n', textPlaceholder})
}

// CutRecordedEvent returns the data of such a record's event, or false if text can be the inside of a JSON string.
func CutRecordedEvent(text []byte) (data []byte, isEvent bool) {
	_, data, _ = bytes.Cut(text, []byte(eventPrefix))
	return data, bytes.HasSuffix(text, []byte("\n"))
}

// AppendRecord appends the record of one event. text is the inside of a JSON
// string, or a whole event. Only engine adapters interpret tokenIDs.
func AppendRecord(buffer, text, tokenIDs []byte) []byte {
	buffer = append(binary.AppendUvarint(buffer, uint64(len(text))), text...)
	return append(binary.AppendUvarint(buffer, uint64(len(tokenIDs))), tokenIDs...)
}

// CutRecord decodes the first of records. rest is empty after a malformed record.
func CutRecord(records []byte) (text, tokenIDs, rest []byte) {
	text, rest = cutField(records)
	tokenIDs, rest = cutField(rest)
	return text, tokenIDs, rest
}

func cutField(encoded []byte) (field, rest []byte) {
	length, size := binary.Uvarint(encoded)
	if size <= 0 || length > uint64(len(encoded)-size) {
		return nil, nil
	}
	return encoded[size:][:length], encoded[size:][length:]
}

// Expander converts one response's Outputs to server-sent events. The zero value is ready.
type Expander struct {
	template   []byte
	textOffset uint32
	// nextSequenceNumber follows that of the latest event of /v1/responses.
	nextSequenceNumber uint32
}

// AppendEvents appends the events of output. If mergesText is set, all records of
// an OutputText become one event.
func (e *Expander) AppendEvents(buffer []byte, output Output, mergesText bool) []byte {
	switch output.Kind {
	case OutputText:
		for records := output.Data; len(records) > 0; {
			buffer = append(buffer, e.template[:e.textOffset]...)
			for isFirst := true; isFirst || mergesText && len(records) > 0; isFirst = false {
				var text []byte
				text, _, records = CutRecord(records)
				buffer = append(buffer, text...)
			}
			buffer = append(buffer, e.template[e.textOffset:]...)
		}
		return buffer
	case OutputTemplate:
		prefix, suffix, _ := bytes.Cut(output.Data, []byte{textPlaceholder})
		e.template, e.textOffset = slices.Concat(prefix, suffix), uint32(len(prefix))
		e.observeSequenceNumber(prefix)
		return buffer
	default:
		e.observeSequenceNumber(output.Data)
		return append(buffer, output.Data...)
	}
}

// observeSequenceNumber reads the last of the encoded events.
func (e *Expander) observeSequenceNumber(events []byte) {
	if !bytes.Contains(events, []byte(`"sequence_number"`)) {
		return
	}
	data := events[bytes.LastIndex(events, []byte("\n"+eventPrefix))+1:]
	if number := gjson.GetBytes(data, "sequence_number"); number.Exists() {
		e.nextSequenceNumber = uint32(number.Uint()) + 1
	}
}
