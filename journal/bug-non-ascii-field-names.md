# Names outside ASCII and floats were misread

**Found by** an independent model tester of inputs, and one who followed up leads from reading the code.

**Symptom.** A later CSV header in Cyrillic capitals was missed, so debit and credit were exchanged. The JSON member `Скидка` for the optional field `скидка` was ignored. `1.00000005960464478` became the float 1.0.

**Cause.** Two filters that spare the comparison of names assumed that letter case changes one bit of each byte. A float was parsed as a double and then narrowed.

**Fix.** The filters apply that assumption only to ASCII, so input with other names is compared in full, which is slower. A float is parsed directly.

**Test.** `UnusualLinesTest.recognizesALaterHeaderInCyrillicCapitals`, `aCyrillicMemberInAnotherCaseIsADeadLetter` and `roundsAFloatOnce`.
