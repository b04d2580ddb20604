# A shorter manual

The manual had grown to 82,800 words, for a limit of 55,000. Several pages were lists of exceptions with no example, and operators' pages mixed steps with byte layouts.

| Option | Result |
|---|---|
| Shorten every sentence | Not tried. The sentences were already too dense to read once |
| Drop rare cases | Rejected. Most are limits that a client or an operator can meet |
| Sort each page by its reader | Kept |

## What each step gave

| Step | Words in `docs/` |
|---|---|
| Before | 82,800 |
| Detail for one module's developers went to a README beside it, and older figures to [the journal](figures-0.6.0.md) | 61,300 |
| Operators' pages lost what other pages, `--help` or the code already say | 52,200 |
| Clients' pages got an example first, and their rare cases last | 49,900 |
| Limits and reasons that had been lost were put back, with the fields of `bench`'s report | 51,400 |

About 20,000 of the 31,400 words were moved and not cut: 16,700 to the modules, 3,000 to the journal, and 200 to the changelog. The modules' pages kept their old sentences, so they are denser than the manual.

## The wrong guess

The first rewrite seemed to lose nothing. A script then listed each old sentence that shared few words with any two lines of the new pages. Many of those held a limit, a reason or a step, and about 1,000 words were put back.
The script cannot see a sentence that kept its words and lost a clause. No test checks the manual's links either.
