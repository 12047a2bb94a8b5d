package history

import "encoding/binary"

const (
	promptTokenByteCount = 4
	// openingTokenCount is the length of a conversation's first message.
	openingTokenCount = 64
	// turnTokenCount is the length of the last message, which is unique.
	turnTokenCount = 8
	// BlockTokenCount is the length of each of Prompt.Blocks.
	BlockTokenCount = 512
)

// Prompt is the seed form of a prompt. Prompts of one conversation share a
// prefix, and Turn makes the end of each prompt, and so its answer, unique.
type Prompt struct {
	Conversation uint32 `json:"conversation"`
	Turn         uint32 `json:"turn"`
	TokenCount   int    `json:"tokens"`
	// IsCompletion selects /v1/completions instead of /v1/chat/completions.
	IsCompletion bool `json:"completion,omitempty"`
	// HasSystemPrompt puts SystemPrompt before the messages of a chat request.
	HasSystemPrompt bool `json:"system,omitempty"`
	// Blocks precede the conversation's text, as far as TokenCount reaches. Equal IDs give equal text.
	Blocks []BlockRun `json:"blocks,omitempty"`
	// The first SystemBlockCount blocks of a chat request are its system message, instead of SystemPrompt.
	SystemBlockCount int `json:"system_blocks,omitempty"`
}

// BlockRun is Count blocks with consecutive IDs.
type BlockRun struct {
	FirstID uint64 `json:"first,string"`
	Count   int    `json:"count"`
}

// AppendBlock adds the block with id to p.Blocks.
func (p *Prompt) AppendBlock(id uint64) {
	if last := len(p.Blocks) - 1; last >= 0 && p.Blocks[last].FirstID+uint64(p.Blocks[last].Count) == id {
		p.Blocks[last].Count++
	} else {
		p.Blocks = append(p.Blocks, BlockRun{FirstID: id, Count: 1})
	}
}

// SystemPrompt is part of the history format.
const SystemPrompt = "you are the production assistant"

// Message is one chat message. Content holds lowercase letters and spaces only,
// so it needs no escaping in JSON.
type Message struct {
	Role    string
	Content []byte
}

// GenerateText returns the prompt of a /v1/completions request.
func (p Prompt) GenerateText() []byte {
	sharedTokenCount := max(p.TokenCount-turnTokenCount, 0)
	text := make([]byte, 0, p.TokenCount*promptTokenByteCount)
	remainingCount := sharedTokenCount
	for _, run := range p.Blocks {
		for index := 0; index < run.Count && remainingCount > 0; index++ {
			tokenCount := min(remainingCount, BlockTokenCount)
			text, remainingCount = appendWords(text, run.FirstID+uint64(index), tokenCount), remainingCount-tokenCount
		}
	}
	text = appendWords(text, uint64(p.Conversation), remainingCount)
	return appendWords(text, uint64(p.Turn)<<32|uint64(^p.Conversation), p.TokenCount-sharedTokenCount)
}

// GenerateMessages returns the messages of a /v1/chat/completions request.
func (p Prompt) GenerateMessages() []Message {
	text := p.GenerateText()
	var messages []Message
	if systemTokenCount := min(p.SystemBlockCount*BlockTokenCount, p.TokenCount-turnTokenCount); systemTokenCount > 0 {
		messages, text = []Message{{"system", text[:systemTokenCount*promptTokenByteCount]}}, text[systemTokenCount*promptTokenByteCount:]
	} else if p.HasSystemPrompt {
		messages = []Message{{"system", []byte(SystemPrompt)}}
	}
	openingEnd := openingTokenCount * promptTokenByteCount
	turnStart := len(text) - turnTokenCount*promptTokenByteCount
	if turnStart <= openingEnd {
		return append(messages, Message{"user", text})
	}
	return append(messages, Message{"user", text[:openingEnd]}, Message{"assistant", text[openingEnd:turnStart]}, Message{"user", text[turnStart:]})
}

// appendWords appends three-letter words drawn from Knuth's 64-bit linear
// congruential generator. The sequence is part of the history format.
func appendWords(text []byte, state uint64, wordCount int) []byte {
	const lowestWord = 'a' | 'a'<<8 | 'a'<<16 | ' '<<24
	for range wordCount {
		state = state*6364136223846793005 + 1442695040888963407
		text = binary.LittleEndian.AppendUint32(text, lowestWord+uint32(state>>40)&0x0f0f0f)
	}
	return text
}
