package suspect

// CommonAnswerCount answers show that many clients send a body. Fewer excuse only stalls and hangs.
const CommonAnswerCount = 4

// success excuses a request from one crash or hang. A body that many clients send is
// open during most crashes, and causes none, but it has further answers between them.
type success struct {
	request     Fingerprint
	answerCount uint64
	// excusedCrashID is 0 until the first crash after the answer.
	excusedCrashID uint64
}

// RecordSuccess notes that one engine served all of request.
func (t *Table) RecordSuccess(request Fingerprint) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	latest := &t.successes[request%successLimit]
	if latest.request != request {
		*latest = success{request: request}
	}
	latest.answerCount, latest.excusedCrashID = latest.answerCount+1, 0
}

// hasSucceeded reports whether request has recently had an answer, and no crash since.
func (t *Table) hasSucceeded(request Fingerprint) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isExcusedLocked(request, 0)
}

// hasAnswer reports whether request has recently had an answer.
func (t *Table) hasAnswer(request Fingerprint) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.hasAnswerLocked(request)
}

func (t *Table) hasAnswerLocked(request Fingerprint) bool {
	latest := t.successes[request%successLimit]
	return latest.request == request && latest.answerCount > 0
}

// tryExcuse reports whether the crash with crashID does not count against request.
func (t *Table) tryExcuse(request Fingerprint, crashID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.useExcuseLocked(request, crashID)
	return t.isExcusedLocked(request, crashID) && t.successes[request%successLimit].answerCount >= CommonAnswerCount
}

func (t *Table) isExcusedLocked(request Fingerprint, crashID uint64) bool {
	latest := t.successes[request%successLimit]
	return latest.request == request && (latest.excusedCrashID == 0 || latest.excusedCrashID == crashID)
}

func (t *Table) useExcuseLocked(request Fingerprint, crashID uint64) {
	if t.isExcusedLocked(request, crashID) {
		t.successes[request%successLimit].excusedCrashID = crashID
	}
}
