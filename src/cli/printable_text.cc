#include "cli/printable_text.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

namespace floe::cli {

std::string make_printable(std::string_view text) {
  const std::string literal = fmt::format("{:?}", text);
  return absl::StrReplaceAll(literal.substr(1, literal.size() - 2), {{R"(\")", R"(")"}, {R"(\\)", R"(\)"}});
}

}  // namespace floe::cli
