#include "cli/quoting.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>

namespace floe::cli {

std::string make_printable(std::string_view text) {
  const std::string literal = fmt::format("{:?}", text);
  return absl::StrReplaceAll(literal.substr(1, literal.size() - 2), {{R"(\")", R"(")"}, {R"(\\)", R"(\)"}});
}

bool is_literal_word(std::string_view text, std::string_view punctuation) {
  return std::ranges::all_of(text, [&](char character) {
    return absl::ascii_isalnum(character) || punctuation.find(character) != std::string_view::npos;
  });
}

std::string quote_for_shell(const std::string& text) {
  return is_literal_word(text, "/._-") ? text : fmt::format("'{}'", absl::StrReplaceAll(text, {{"'", R"('\'')"}}));
}

std::string quote_for_systemd(const std::string& text) {
  return is_literal_word(text, "/._-") ? text : fmt::format("{:?}", absl::StrReplaceAll(text, {{"%", "%%"}}));
}

}  // namespace floe::cli
