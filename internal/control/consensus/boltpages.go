package consensus

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"math"
	"math/bits"
	"os"
	"slices"
)

// These describe version 2 of bbolt's file format, which uses the machine's byte order.
const (
	pageHeaderBytes  = 16
	pageElementBytes = 16
	// bucketHeaderBytes precede the only page of a small bucket, which is inline in its parent.
	bucketHeaderBytes = 16
	// metaChecksumOffset is within the meta page's content, which follows the header.
	metaChecksumOffset = 56
	metaPageCount      = 2
	minPageBytes       = 1 << 10
	maxPageBytes       = 1 << 16

	branchPageFlag   = 0x01
	leafPageFlag     = 0x02
	freelistPageFlag = 0x10
	bucketEntryFlag  = 0x01
)

var byteOrder = binary.NativeEndian

type metaPage struct {
	pageBytes, rootID, freelistID, pageCount, transactionID uint64
}

// pageChecker verifies that each page of a database has exactly one use. bbolt trusts the pages: it
// follows a cycle until memory ends, and overwrites a page that a corrupt free list names. Its own
// Tx.Check has the same recursion, and needs the free list that Open has already trusted.
type pageChecker struct {
	content []byte
	meta    metaPage
	isUsed  []bool
}

// checkPages returns ErrCorrupt unless the database at path is well formed. hasCorruptMeta
// means that one meta page is corrupt. bbolt then silently uses the other, which may precede the last write.
func checkPages(path string) (hasCorruptMeta bool, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return false, err
	}
	// Each offset in the file is used without a check of its own, and one that is out of range panics.
	err = detectCorruption(func() error {
		meta, validCount := findNewestMeta(content)
		hasCorruptMeta = validCount < metaPageCount
		if validCount == 0 {
			return fmt.Errorf("%w: no meta page is valid", ErrCorrupt)
		}
		if size := meta.pageCount * meta.pageBytes; uint64(len(content)) < size {
			return fmt.Errorf("%w: the file has %d bytes, expected at least %d", ErrCorrupt, len(content), size)
		}
		return (&pageChecker{content: content, meta: meta, isUsed: make([]bool, meta.pageCount)}).checkFile()
	})
	return hasCorruptMeta, err
}

// findNewestMeta tries every page size for the second meta page, because the first one states it.
func findNewestMeta(content []byte) (newest metaPage, validCount int) {
	for offset := 0; offset <= maxPageBytes && validCount < metaPageCount; offset = max(2*offset, minPageBytes) {
		if len(content) < offset+minPageBytes {
			break
		}
		fields, checksum := content[offset+pageHeaderBytes:], fnv.New64a()
		_, _ = checksum.Write(fields[:metaChecksumOffset]) // It never fails.
		meta := metaPage{
			pageBytes: uint64(byteOrder.Uint32(fields[8:])), rootID: byteOrder.Uint64(fields[16:]), freelistID: byteOrder.Uint64(fields[32:]),
			pageCount: byteOrder.Uint64(fields[40:]), transactionID: byteOrder.Uint64(fields[48:]),
		}
		if checksum.Sum64() != byteOrder.Uint64(fields[metaChecksumOffset:]) || offset != 0 && meta.pageBytes != uint64(offset) {
			continue
		}
		if validCount++; validCount == 1 || meta.transactionID > newest.transactionID {
			newest = meta
		}
	}
	return newest, validCount
}

func (c *pageChecker) checkFile() error {
	if err := c.checkTree(c.meta.rootID, nil); err != nil {
		return err
	}
	freelist, err := c.claimPage(c.meta.freelistID, freelistPageFlag)
	if err != nil {
		return err
	}
	freeIDs, freeCount := freelist[pageHeaderBytes:], getElementCount(freelist)
	if freeCount == math.MaxUint16 {
		freeIDs, freeCount = freeIDs[8:], byteOrder.Uint64(freeIDs)
	}
	for index := range freeCount {
		if err := c.markUsed(byteOrder.Uint64(freeIDs[8*index:])); err != nil {
			return err
		}
	}
	// A page without a use has lost the reference to it, with its entries.
	if index := slices.Index(c.isUsed[metaPageCount:], false); index >= 0 {
		return fmt.Errorf("%w: page %d is neither used nor free", ErrCorrupt, metaPageCount+index)
	}
	return nil
}

// checkTree checks the page and its descendants. Its first key must be firstKey, unless that is nil: bbolt finds a page in its parent by that key.
func (c *pageChecker) checkTree(pageID uint64, firstKey []byte) error {
	page, err := c.claimPage(pageID, branchPageFlag|leafPageFlag)
	if err != nil {
		return err
	}
	if firstKey != nil && (getElementCount(page) == 0 || !bytes.Equal(firstKey, readElement(page, 0).key)) {
		return fmt.Errorf("%w: page %d does not begin with the key %x", ErrCorrupt, pageID, firstKey)
	}
	return c.checkElements(page)
}

// checkElements follows the children of a branch page, or the buckets of a leaf page.
func (c *pageChecker) checkElements(page []byte) (err error) {
	for index := uint64(0); index < getElementCount(page) && err == nil; index++ {
		switch element := readElement(page, index); {
		case getPageFlags(page) == branchPageFlag:
			err = c.checkTree(element.childID, element.key)
		case !element.isBucket:
		case byteOrder.Uint64(element.value) != 0:
			err = c.checkTree(byteOrder.Uint64(element.value), nil)
		case getPageFlags(element.value[bucketHeaderBytes:]) != leafPageFlag:
			err = fmt.Errorf("%w: the inline bucket %q is not a leaf page", ErrCorrupt, element.key)
		default:
			err = c.checkElements(element.value[bucketHeaderBytes:])
		}
	}
	return err
}

// pageElement has childID in a branch page, and value and isBucket in a leaf page.
type pageElement struct {
	key, value []byte
	childID    uint64
	isBucket   bool
}

func readElement(page []byte, index uint64) pageElement {
	element := page[pageHeaderBytes+index*pageElementBytes:]
	readField := func(fieldIndex int) uint64 { return uint64(byteOrder.Uint32(element[4*fieldIndex:])) }
	if getPageFlags(page) == branchPageFlag {
		return pageElement{key: element[readField(0):][:readField(1)], childID: byteOrder.Uint64(element[8:])}
	}
	content, keyBytes := element[readField(1):], readField(2)
	return pageElement{key: content[:keyBytes], value: slices.Clip(content[keyBytes:][:readField(3)]), isBucket: readField(0)&bucketEntryFlag != 0}
}

// claimPage marks a page and its overflow pages as used, and returns their content. The page must have one of flags.
func (c *pageChecker) claimPage(pageID uint64, flags uint16) ([]byte, error) {
	if err := c.markUsed(pageID); err != nil {
		return nil, err
	}
	page := c.content[pageID*c.meta.pageBytes:]
	if actual := getPageFlags(page); byteOrder.Uint64(page) != pageID || actual&flags == 0 || bits.OnesCount16(actual) != 1 {
		return nil, fmt.Errorf("%w: page %d has the ID %d and the flags %#x", ErrCorrupt, pageID, byteOrder.Uint64(page), actual)
	}
	overflowCount := uint64(byteOrder.Uint32(page[12:]))
	for index := range overflowCount {
		if err := c.markUsed(pageID + 1 + index); err != nil {
			return nil, err
		}
	}
	return slices.Clip(page[:(1+overflowCount)*c.meta.pageBytes]), nil
}

func (c *pageChecker) markUsed(pageID uint64) error {
	if pageID < metaPageCount || pageID >= c.meta.pageCount || c.isUsed[pageID] {
		return fmt.Errorf("%w: page %d is used twice, or is not among the %d pages", ErrCorrupt, pageID, c.meta.pageCount)
	}
	c.isUsed[pageID] = true
	return nil
}

func getPageFlags(page []byte) uint16    { return byteOrder.Uint16(page[8:]) }
func getElementCount(page []byte) uint64 { return uint64(byteOrder.Uint16(page[10:])) }
