"""Checks the links of the manual, and that its reference pages name every option and function."""

import re
import subprocess

from harness import get_program
from harness.installation import CHECKOUT


def read_prose(path):
    return re.sub(r"^```.*?^```$", "", path.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_options(text):
    return set(re.findall(r"--[a-z][a-z-]*", text.replace("\\-", "-"))) - {"--help"}


def read_help(program_name, *arguments):
    return subprocess.check_output([get_program(program_name), *arguments, "--help"], text=True)


def test_links_resolve():
    broken_links = []
    for page in [*CHECKOUT.glob("*.md"), *CHECKOUT.glob("docs/**/*.md")]:
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", read_prose(page)):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{page.relative_to(CHECKOUT)}: {path}#{anchor}")
    assert not broken_links, "\n".join(broken_links)


def test_options_of_floe_are_documented():
    help_text = read_help("floe")
    commands = re.findall(r"^  ([a-z][a-z-]*)", help_text.partition("Subcommands:")[2], re.MULTILINE)
    options = list_options(help_text + "".join(read_help("floe", command) for command in commands))
    assert "--restartable" in options
    for path in ["docs/cli.md", "packaging/floe.1"]:
        assert not options - list_options((CHECKOUT / path).read_text()), path


def test_options_of_floe_ocean_are_documented():
    options = list_options(read_help("floe-ocean"))
    assert "--relief" in options
    for path in ["docs/ocean.md", "packaging/floe-ocean.1"]:
        assert not options - list_options((CHECKOUT / path).read_text()), path


def test_c_functions_are_documented():
    functions = set(re.findall(r"(floe_\w+)\(", (CHECKOUT / "include/floe/floe.h").read_text()))
    assert "floe_connect" in functions
    assert not functions - set(re.findall(r"floe_\w+", (CHECKOUT / "docs/c-api.md").read_text()))
