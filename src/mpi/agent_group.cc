#include "mpi/agent_group.h"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <cstdlib>

namespace floe::mpi {

void AgentGroup::reduce_to_maximum(std::span<double> values) const {
  if (floe_allreduce(&task_, values.data(), values.size(), FLOE_MAX) != FLOE_OK) {
    fmt::print(stderr, "floe: {}\n", floe_get_last_error());
    std::_Exit(EXIT_FAILURE);
  }
}

std::vector<uint64_t> AgentGroup::gather_values(std::initializer_list<uint64_t> values) const {
  std::vector<double> all_values(values.size() * get_rank_count());
  std::ranges::copy(values, &all_values[values.size() * get_rank()]);
  reduce_to_maximum(all_values);
  return {all_values.begin(), all_values.end()};
}

std::string AgentGroup::select_text(const std::string& text, uint64_t order, uint32_t* rank) const {
  const double own_key = text.empty() ? -HUGE_VAL : -static_cast<double>(order * get_rank_count() + get_rank());
  std::array key{own_key};
  reduce_to_maximum(key);
  if (std::isinf(key[0])) {
    return "";
  }
  if (rank != nullptr) {
    *rank = static_cast<uint64_t>(-key[0]) % get_rank_count();
  }
  const std::string_view own_text = key[0] == own_key ? std::string_view(text) : "";
  std::array size{static_cast<double>(own_text.size())};
  reduce_to_maximum(size);
  // A double holds 6 bytes exactly.
  constexpr size_t kWordSize = 6;
  std::string selected(static_cast<size_t>(size[0]), '\0');
  std::vector<double> words(selected.size() / kWordSize + 1);
  for (size_t index = 0; index < own_text.size(); ++index) {
    words[index / kWordSize] +=
        static_cast<double>(uint64_t{static_cast<uint8_t>(own_text[index])} << index % kWordSize * 8);
  }
  reduce_to_maximum(words);
  for (size_t index = 0; index < selected.size(); ++index) {
    selected[index] = static_cast<char>(static_cast<uint64_t>(words[index / kWordSize]) >> index % kWordSize * 8);
  }
  return selected;
}

}  // namespace floe::mpi
