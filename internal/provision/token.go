package provision

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/net/pki"
)

const (
	// tokenPrefix includes the version of the token's format.
	tokenPrefix = "gmjoin1-"
	// MaxTokenBytes limits a token's text, and its decompressed content.
	MaxTokenBytes = 1 << 20
)

// Token is what a new machine needs to become a worker or a router. Its text is compressed YAML in base64.
type Token struct {
	// Credential has a joiner role. Its certificate sets the token's name, role, site
	// and expiry, and its authorities identify the fleet.
	Credential pki.PEM `yaml:"credential"`
	// Fleet has only the control nodes and, if the token is from the fleet directory, the settings of its role, and the region of a router's site.
	Fleet Description `yaml:"fleet"`
}

// CreateToken returns the text of a token for identity.
func CreateToken(directory string, identity pki.Identity, lifetime time.Duration) (string, error) {
	var token Token
	err := WithLock(directory, func() error {
		description, err := LoadDescription(directory)
		if err != nil {
			return err
		}
		token.Fleet = Description{DataRoot: description.DataRoot, LogLevel: description.LogLevel, Nodes: listNodes(description.listControls())}
		if identity.Role.GetJoiningRole() == core.RoleRouter {
			token.Fleet.Router, token.Fleet.Sites = description.Router, []Site{description.findSite(identity.Site)}
		} else {
			token.Fleet.Worker = description.Worker
		}
		authority, err := loadTrustedAuthority(directory)
		if err != nil {
			return err
		}
		token.Credential, err = authority.Generate(identity, lifetime)
		return err
	})
	if err != nil {
		return "", err
	}
	return token.Encode()
}

// NewToken returns a token without settings.
func NewToken(credential pki.PEM, controls []core.Member) Token {
	return Token{Credential: credential, Fleet: Description{Nodes: listNodes(controls)}}
}

func listNodes(members []core.Member) []Node {
	nodes := make([]Node, len(members))
	for index, member := range members {
		nodes[index].Member = member
	}
	return nodes
}

// Encode returns the token's text.
func (t Token) Encode() (string, error) {
	content, err := yamlfile.Encode(t)
	if err != nil {
		return "", err
	}
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, err = compressor.Write(content)
	err = errors.Join(err, compressor.Close())
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(compressed.Bytes()), err
}

// ParseToken is the inverse of Token.Encode. It ignores white space and a byte order mark.
func ParseToken(text string) (token Token, err error) {
	encoded, hasPrefix := strings.CutPrefix(strings.Join(strings.Fields(strings.TrimPrefix(text, "\ufeff")), ""), tokenPrefix)
	if !hasPrefix {
		return token, fmt.Errorf("the join token must start with %q, as `gulmora node token` prints it", tokenPrefix)
	}
	var content []byte
	decompressor, err := gzip.NewReader(base64.NewDecoder(base64.RawURLEncoding, strings.NewReader(encoded)))
	if err == nil {
		content, err = io.ReadAll(io.LimitReader(decompressor, MaxTokenBytes))
	}
	if err == nil {
		err = yamlfile.Decode(content, &token)
	}
	if err != nil {
		return token, fmt.Errorf("the join token is incomplete or corrupt: %w", err)
	}
	return token, nil
}
