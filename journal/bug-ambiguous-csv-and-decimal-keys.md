# Ambiguous CSV rows and decimal keys

A model survey of the manual's limits listed three rules that can give an unintended result. They stay, because in each case two meanings have
the same bytes, and the manual promises one of them.

| Input | Meanings | Why no rule serves both |
|---|---|---|
| A later row that has the header's names | Data, or the header of a concatenated file | `from,to` followed by `to,from` is both. Reading it as data swaps the columns of every concatenated file, and refusing it rejects them |
| A quote that is never closed | A cut-off field with line breaks, or a stray quote before valid rows | Both are invalid CSV. Reading the rest as one field turns all valid rows after a stray quote into a dead letter |
| The keys `1.0` and `1.00` | One number, or two values as for `BigDecimal.equals` | Keys are equal if their encodings are, and stored state is partitioned by that encoding. Merging them needs a merge of arbitrary state. A key selector can call `stripTrailingZeros` |
