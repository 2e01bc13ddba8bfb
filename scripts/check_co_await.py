"""Refuses a brace between `co_await` and the next semicolon in the C++ files that the arguments name.

GCC 12 destroys braced and lambda temporaries twice in an expression with co_await (GCC bug 99576).
"""

import re
import sys
from pathlib import Path

COMMENT_OR_LITERAL = re.compile(
    r"""//[^\n]* | /\*.*?\*/ | R"(\w*)\(.*?\)\1" | "(?:\\.|[^"\\\n])*" | (?<!\w)'(?:\\.|[^'\\\n])+'""",
    re.DOTALL | re.VERBOSE,
)
BRACE_AFTER_CO_AWAIT = re.compile(r"(?<!operator )\bco_await\b[^;{]*\{")


def find_violations(source: str) -> list[int]:
    """Returns the line number of each co_await that a brace follows before the next semicolon."""
    code = COMMENT_OR_LITERAL.sub(lambda match: " " + "\n" * match.group().count("\n"), source)
    return [code.count("\n", 0, match.start()) + 1 for match in BRACE_AFTER_CO_AWAIT.finditer(code)]


def main() -> int:
    violations = [(path, line) for path in sys.argv[1:] for line in find_violations(Path(path).read_text())]
    for path, line in violations:
        print(f"{path}:{line}: a brace follows co_await in one statement; assign the value to a variable first")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
