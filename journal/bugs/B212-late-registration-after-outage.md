# B212: A node that started during a control outage registers up to a minute after it

- **Status:** fixed
- **Found by:** a lead from independent testing of the fix of B167, reproduced in virtual time
- **Tests:** `TestNodeThatStartedInAnOutageRegistersAsSoonAsItEnds` in `internal/control`
- **Changelog:** A node that starts while the control group is unavailable registers as soon as the group answers.
- **Upgrade step:** none
- **Cost:** Such a node pauses for 1 s between its series of attempts, not for up to a minute.

## Symptom

An origin that the restored registry lacks stayed unregistered for up to a minute, so the other origins did not wait for its copies.

## Cause

Every failed registration doubled the delay before the next, up to a minute.

## Fix

The delay does not grow before a node's first registration if the group was unavailable. A refusal, also of a certificate, still backs off.

## Verification

The test failed without the fix.
