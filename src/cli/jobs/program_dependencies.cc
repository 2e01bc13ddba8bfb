#include "cli/jobs/program_dependencies.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <elf.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <set>

#include "base/file_descriptor.h"
#include "base/system_error.h"
#include "cli/child_process.h"
#include "cli/files.h"

namespace floe::cli {
namespace {

/// Every host reads each file before each launch.
constexpr size_t kMaxDependencyCount = 256;
/// Bounds the search for extension modules in a directory that also holds a job's output.
constexpr size_t kMaxModuleDirectorySize = 10'000;

bool is_system_file(const Path& path) {
  std::error_code ignored;
  const std::string resolved_path = std::filesystem::weakly_canonical(path, ignored);
  return std::ranges::any_of(std::array{"/usr/", "/lib/", "/lib64/"},
                             [&](const char* prefix) { return resolved_path.starts_with(prefix); });
}

Result<std::vector<std::string>> list_linked_libraries(const wire::RunJobRequestT& request,
                                                       const std::string& program) {
  const FileDescriptor file(::memfd_create("ldd", MFD_CLOEXEC));
  if (!file) {
    return make_system_error("cannot create a file for the output of ldd");
  }
  const Result<pid_t> child =
      start_child({.arguments = {"/usr/bin/env", "-C", request.working_directory, "/usr/bin/ldd", program},
                   .environment = request.environment,
                   .output_descriptor = file.get()});
  FLOE_RETURN_IF_ERROR(child);
  TEMP_FAILURE_RETRY(::waitpid(*child, nullptr, 0));
  const Result<std::string> output = read_text_file(fmt::format("/proc/self/fd/{}", file.get()));
  FLOE_RETURN_IF_ERROR(output);
  std::vector<std::string> paths;
  for (const auto line : absl::StrSplit(*output, '\n')) {  // "NAME => PATH (ADDRESS)"
    const std::pair<std::string, std::string> fields = absl::StrSplit(line, " => ");
    const Path path = Path(request.working_directory) / fields.second.substr(0, fields.second.rfind(" ("));
    if (fields.second.ends_with(')') && !path.filename().native().starts_with("libfloe.") && !is_system_file(path)) {
      paths.push_back(path);
    }
  }
  return paths;
}

bool is_binary_program(const Path& path) {
  std::array<char, SELFMAG> magic{};
  if (std::error_code ignored; std::filesystem::is_regular_file(path, ignored) && ::access(path.c_str(), X_OK) == 0) {
    std::ifstream(path).read(magic.data(), magic.size());
  }
  return std::string_view(magic.data(), magic.size()) == ELFMAG;
}

/// Returns the program's libraries. For a wrapper such as `env` or `numactl`, adds the first argument that is the path
/// of a binary program, and its libraries.
Result<std::vector<std::string>> list_binary_dependencies(const wire::RunJobRequestT& request) {
  Result<std::vector<std::string>> paths = list_linked_libraries(request, request.program);
  if (!paths || (!is_system_file(request.program) && is_binary_program(request.program))) {
    return paths;
  }
  for (size_t index = 1; index < request.arguments.size(); ++index) {
    const Path path = Path(request.working_directory) / request.arguments[index];
    if (std::ranges::count(request.arguments[index], '/') > 0 && is_binary_program(path) && !is_system_file(path)) {
      const Result<std::vector<std::string>> libraries = list_linked_libraries(request, path);
      FLOE_RETURN_IF_ERROR(libraries);
      paths->push_back(path);
      paths->insert(paths->end(), libraries->begin(), libraries->end());
      break;
    }
  }
  return paths;
}

std::vector<std::string> split_statement(absl::string_view statement) {
  return absl::StrSplit(statement, absl::ByAnyChar(" \t\r,()"), absl::SkipEmpty());
}

bool is_from_import(const std::vector<std::string>& words) {
  return words.size() >= 3 && words[0] == "from" && words[2] == "import";
}

bool is_python_script(const std::string& path) {
  std::array<char, 256> first_line{};
  if (std::error_code ignored; std::filesystem::is_regular_file(path, ignored)) {
    std::ifstream(path).get(first_line.data(), first_line.size());
    const std::string_view line = first_line.data();
    return path.ends_with(".py") || (line.starts_with("#!") && line.find("python") != std::string_view::npos);
  }
  return false;
}

/// Returns the absolute names that `code` passes as literals to `import_module` or `__import__`.
std::set<std::string> parse_import_calls(const std::string& code) {
  std::set<std::string> names;
  for (const std::string_view call : {"import_module(", "__import__("}) {
    for (size_t position = code.find(call); position != std::string::npos; position = code.find(call, position + 1)) {
      const size_t quote = code.find_first_not_of(" \t\r\n", position + call.size());
      if (quote != std::string::npos && (code[quote] == '"' || code[quote] == '\'') && code[quote + 1] != '.') {
        names.insert(code.substr(quote + 1, code.find_first_of("\"'\n/", quote + 1) - quote - 1));
      }
    }
  }
  return names;
}

/// Returns the dotted names that the imports of `source` may refer to.
std::set<std::string> parse_imports(const std::string& source) {
  const std::vector<std::string> lines = absl::StrSplit(
      absl::StrReplaceAll(source, {{"\\\n", " "}, {"\\\r\n", " "}, {"\xEF\xBB\xBF", ""}, {"import*", "import *"}}),
      '\n');
  std::string code;
  int depth = 0;
  for (const std::string& line : lines) {
    const std::string text = line.substr(0, line.find('#'));
    if (depth > 0 || is_from_import(split_statement(text))) {
      depth += static_cast<int>(std::ranges::count(text, '(') - std::ranges::count(text, ')'));
    }
    depth = std::max(depth, 0);
    code += text + (depth > 0 ? " " : "\n");
  }
  std::set<std::string> names = parse_import_calls(code);
  for (const auto statement : absl::StrSplit(code, absl::ByAnyChar("\n;:"))) {
    const std::vector<std::string> words = split_statement(statement);
    const bool is_from = is_from_import(words);
    if (!is_from && (words.empty() || words[0] != "import")) {
      continue;
    }
    const std::string prefix = is_from ? words[1] + (words[1].ends_with('.') ? "" : ".") : "";
    for (size_t index = is_from ? 3 : 1; index < words.size(); ++index) {
      if (words[index] != "as" && words[index - 1] != "as") {
        names.insert(prefix + words[index]);
      }
    }
  }
  return names;
}

/// Follows the imports of Python files without running them.
class ModuleFinder {
 public:
  ModuleFinder(std::vector<Path> search_path, std::vector<std::string>& paths)
      : search_path_(std::move(search_path)), paths_(paths) {}

  /// `directory` holds the file of `source`. The search is breadth-first, so that the limit omits the farthest modules.
  void add_imports(const std::string& source, const Path& directory) {
    size_t index = paths_.size();
    for (add_direct_imports(source, directory); index < paths_.size(); ++index) {
      const Path path = paths_[index];
      if (const Result<std::string> text = path.extension() == ".py" ? read_text_file(path) : std::string()) {
        add_direct_imports(*text, path.parent_path());
      }
    }
  }

 private:
  void add_direct_imports(const std::string& source, const Path& directory) {
    for (const std::string& name : parse_imports(source)) {
      if (name.starts_with('.')) {
        Path package = directory;
        for (size_t level = 1; level < name.size() && name[level] == '.'; ++level) {
          package = package.parent_path();
        }
        add_module(package, name);
      } else if (name != "floe" && !name.starts_with("floe.")) {
        std::ignore = std::ranges::any_of(search_path_, [&](const Path& root) { return add_module(root, name); });
      }
    }
  }

  /// Adds the module and its packages. Returns whether `directory` has any of them.
  bool add_module(Path directory, const std::string& dotted_name) {
    bool is_found = false;
    const std::vector<std::string> names = absl::StrSplit(dotted_name, '.', absl::SkipEmpty());
    for (const std::string& name : names) {
      is_found |= add_file(directory / name / "__init__.py") || add_file(find_extension(directory, name)) ||
                  add_file(directory / (name + ".py"));
      directory /= name;
    }
    return is_found;
  }

  Path find_extension(const Path& directory, const std::string& name) {
    if (listed_directories_.insert(directory).second) {
      std::error_code error;
      size_t entry_count = 0;
      for (std::filesystem::directory_iterator entry(directory, error), end;
           !error && entry != end && entry_count < kMaxModuleDirectorySize; entry.increment(error), ++entry_count) {
        if (const std::string file_name = entry->path().filename(); file_name.ends_with(".so")) {
          extensions_[directory / file_name.substr(0, file_name.find('.'))] = entry->path();
        }
      }
    }
    return extensions_[directory / name];
  }

  bool add_file(const Path& path) {
    if (std::error_code ignored; !std::filesystem::is_regular_file(path, ignored)) {
      return false;
    }
    if (paths_.size() < kMaxDependencyCount && std::ranges::count(paths_, path.native()) == 0 &&
        !is_system_file(path)) {
      paths_.push_back(path);
    }
    return true;
  }

  std::vector<Path> search_path_;
  std::vector<std::string>& paths_;
  std::set<Path> listed_directories_;
  /// By the path without its suffixes.
  std::map<Path, Path> extensions_;
};

void add_script_modules(const std::string& source, const Path& directory, std::vector<std::string>& paths) {
  std::vector<Path> search_path{directory};
  if (const char* variable = std::getenv("PYTHONPATH")) {
    for (const auto entry : absl::StrSplit(variable, ':')) {
      search_path.push_back(std::filesystem::current_path() / std::string(entry));
    }
  }
  ModuleFinder(std::move(search_path), paths).add_imports(source, directory);
}

}  // namespace

Result<std::vector<std::string>> list_program_dependencies(const wire::RunJobRequestT& request) {
  Result<std::vector<std::string>> paths = list_binary_dependencies(request);
  FLOE_RETURN_IF_ERROR(paths);
  std::vector<std::string> scripts = request.program_files;
  scripts.push_back(request.program);
  for (const std::string& script : scripts) {
    if (const Result<std::string> source = is_python_script(script) ? read_text_file(script) : std::string()) {
      std::error_code ignored;
      const Path path =
          std::filesystem::is_symlink(script, ignored) ? std::filesystem::canonical(script, ignored) : Path(script);
      add_script_modules(*source, path.parent_path(), *paths);
    }
  }
  bool is_python = false;
  for (size_t index = 0; index + 1 < request.arguments.size() && !request.arguments[index].ends_with(".py"); ++index) {
    const std::string& argument = request.arguments[index];
    is_python = is_python || Path(argument).filename().native().starts_with("python");
    if (is_python && argument.starts_with('-') &&
        argument.find_first_not_of("bBdEiIOPqsSuv", 1) == argument.size() - 1 &&
        (argument.ends_with('c') || argument.ends_with('m'))) {
      const std::string& value = request.arguments[index + 1];
      add_script_modules(argument.ends_with('c') ? value : fmt::format("import {}.__main__", value),
                         request.working_directory, *paths);
      break;
    }
  }
  return paths;
}

}  // namespace floe::cli
