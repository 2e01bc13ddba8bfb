#pragma once

#include <string>
#include <vector>

namespace floe {

/// Returns the null-terminated array that execve takes. It points into `strings`.
inline std::vector<char*> make_pointer_array(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) {
    pointers.push_back(const_cast<char*>(text.c_str()));
  }
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace floe
