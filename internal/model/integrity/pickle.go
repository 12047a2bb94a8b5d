package integrity

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"strings"
)

// maxPickleSize bounds the time and the memory for one pickle.
const maxPickleSize = 64 << 20

var errUnknownPickle = errors.New("the pickle has an unknown opcode or exceeds a limit")

// pickleArgumentSizes has the opcodes of protocol 2 that torch.save writes, except GLOBAL.
// The argument of BINUNICODE ('X'), SHORT_BINSTRING ('U') and LONG1 (0x8a) is the length of further bytes.
var pickleArgumentSizes = map[byte]int{
	'(': 0, ')': 0, '.': 0, 'N': 0, 'Q': 0, 'R': 0, ']': 0, 'a': 0, 'b': 0, 'e': 0, 's': 0, 't': 0, 'u': 0, '}': 0,
	0x81: 0, 0x85: 0, 0x86: 0, 0x87: 0, 0x88: 0, 0x89: 0,
	0x80: 1, 0x8a: 1, 'K': 1, 'U': 1, 'h': 1, 'q': 1, 'M': 2, 'J': 4, 'X': 4, 'j': 4, 'r': 4, 'G': 8,
}

// pickleLiteral is a string, the name of a class, or an integer.
type pickleLiteral struct {
	text   string
	number int64
}

// pickleScanner lists the literals of consecutive pickles. It builds no object, and runs nothing.
type pickleScanner struct {
	reader *bufio.Reader
	offset int64
}

// readLiterals consumes one pickle. A reference to an earlier literal repeats it.
func (s *pickleScanner) readLiterals() (literals []pickleLiteral, err error) {
	memo, end := map[int64]pickleLiteral{}, s.offset+maxPickleSize
	var top *pickleLiteral
	for s.offset < end {
		opcode, literal, err := s.readInstruction()
		if err != nil || opcode == '.' {
			return literals, err
		}
		previous := top
		top = nil
		switch opcode {
		case 'q', 'r':
			if previous != nil {
				memo[literal.number] = *previous
			}
		case 'h', 'j':
			literals = append(literals, memo[literal.number])
		case 'c', 'U', 'X', 'J', 'K', 'M', 0x8a:
			literals, top = append(literals, literal), &literal
		}
	}
	return nil, errUnknownPickle
}

func (s *pickleScanner) readInstruction() (opcode byte, literal pickleLiteral, err error) {
	if opcode, err = s.reader.ReadByte(); err != nil {
		return 0, literal, err
	}
	s.offset++
	if opcode == 'c' {
		_, moduleErr := s.readLine()
		literal.text, err = s.readLine()
		return opcode, literal, errors.Join(moduleErr, err)
	}
	argumentSize, isKnown := pickleArgumentSizes[opcode]
	if !isKnown {
		return opcode, literal, errUnknownPickle
	}
	argument, err := s.readBytes(int64(argumentSize))
	literal.number = decodeInteger(argument)
	if err == nil && (opcode == 'X' || opcode == 'U' || opcode == 0x8a) {
		argument, err = s.readBytes(literal.number)
		literal = pickleLiteral{text: string(argument), number: decodeInteger(argument)}
	}
	return opcode, literal, err
}

func (s *pickleScanner) readBytes(length int64) ([]byte, error) {
	if length > maxPickleSize {
		return nil, errUnknownPickle
	}
	data := make([]byte, length)
	s.offset += length
	_, err := io.ReadFull(s.reader, data)
	return data, err
}

func (s *pickleScanner) readLine() (string, error) {
	line, err := s.reader.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		return "", errUnknownPickle
	}
	s.offset += int64(len(line))
	return strings.TrimSuffix(string(line), "\n"), err
}

// decodeInteger reads up to 8 little-endian bytes as an unsigned value.
func decodeInteger(data []byte) int64 {
	var padded [8]byte
	copy(padded[:], data)
	return int64(binary.LittleEndian.Uint64(padded[:]))
}
