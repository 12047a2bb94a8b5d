# B108: A join puts control characters into `node list`

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestJoinRefusesAnUnprintableAddress` in `test/access`, and `TestPrintTableQuotesUnprintableCells` in `internal/cli/cliutil`
- **Changelog:** A node cannot register an address with control characters, and tables quote any such text.
- **Upgrade step:** none
- **Cost:** none

## Symptom

An address with an escape character and a line break could clear the terminal and add a row.

## Cause

Only the port of an address was checked, and tables printed each cell as it was.

## Fix

Control nodes refuse such a registration before it is logged. The state machine is unchanged, so existing logs replay as before. `PrintTable` quotes
an unprintable cell in every table.

## Verification

Both tests failed without the fix. `operator/joined_worker_input_reaches_operator` and its control pass.
