// Usage: paging_benchmark floe|anonymous MEBIBYTES THREAD_COUNT
//
// Each line of stdin is a command, and the reply to it is a line with a number of seconds.
//   sequential, random, transposed: each thread writes every page of its part once, in that order.
//   probe: stores to one page until the next line arrives, and replies with its longest store.
//   discard: discards the region, stores to each page, and fails unless the other words are zero.
//   check: fails unless every page is as the last pass wrote it.
#include <poll.h>
#include <sys/mman.h>

#include <algorithm>
#include <chrono>
#include <floe/floe.hpp>
#include <iostream>
#include <numeric>
#include <random>
#include <thread>
#include <vector>

namespace {

constexpr size_t kPageWordCount = 512;
/// In pages: the size of one level of a three-dimensional field.
constexpr size_t kPlanePageCount = 1000;

using Clock = std::chrono::steady_clock;

uint64_t get_word(uint64_t pass_number, size_t index) { return ((pass_number << 40) + index) * 0x9e3779b97f4a7c15; }

std::vector<size_t> list_pages(const std::string& order, size_t first_page, size_t page_count) {
  std::vector<size_t> pages(page_count);
  std::iota(pages.begin(), pages.end(), first_page);
  if (order == "random") {
    std::shuffle(pages.begin(), pages.end(), std::mt19937_64(first_page));
  } else if (order == "transposed") {
    std::ranges::stable_sort(pages, {}, [](size_t page) { return page % kPlanePageCount; });
  }
  return pages;
}

Clock::duration write_pages(std::span<uint64_t> words, const std::string& order, size_t thread_count,
                            uint64_t pass_number) {
  const size_t page_count = words.size() / kPageWordCount;
  std::vector<std::vector<size_t>> parts;
  for (size_t index = 0; index < thread_count; ++index) {
    const size_t first_page = page_count * index / thread_count;
    parts.push_back(list_pages(order, first_page, page_count * (index + 1) / thread_count - first_page));
  }
  const Clock::time_point start_time = Clock::now();
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (const std::vector<size_t>& pages : parts) {
    threads.emplace_back([&pages, data = words.data(), pass_number] {
      for (const size_t page : pages) {
        for (size_t index = page * kPageWordCount; index < (page + 1) * kPageWordCount; ++index) {
          data[index] = get_word(pass_number, index);
        }
      }
    });
  }
  threads.clear();
  return Clock::now() - start_time;
}

Clock::duration probe_stores(volatile uint64_t& word) {
  Clock::duration longest_time{};
  for (pollfd input{.fd = 0, .events = POLLIN}; ::poll(&input, 1, 0) == 0;) {
    const Clock::time_point start_time = Clock::now();
    word = word;
    longest_time = std::max(longest_time, Clock::now() - start_time);
    std::this_thread::sleep_for(std::chrono::microseconds(100));
  }
  std::cin.ignore(1);
  return longest_time;
}

Clock::duration rewrite_discarded_pages(const floe::Client& client, std::span<uint64_t> words) {
  const Clock::time_point start_time = Clock::now();
  client.discard(words);
  for (size_t index = 0; index < words.size(); index += kPageWordCount) {
    words[index] = 1;
  }
  const Clock::duration time = Clock::now() - start_time;
  if (static_cast<size_t>(std::ranges::count(words, 0)) != words.size() - words.size() / kPageWordCount) {
    throw std::runtime_error("a discarded page is not zero");
  }
  return time;
}

/// `client` is null for anonymous memory.
void run_commands(const floe::Client* client, std::span<uint64_t> words, size_t thread_count) {
  uint64_t pass_number = 0;
  for (std::string command; std::getline(std::cin, command);) {
    Clock::duration time{};
    if (command == "probe") {
      time = probe_stores(words.front());
    } else if (command == "discard" && client != nullptr) {
      time = rewrite_discarded_pages(*client, words);
    } else if (command != "check") {
      time = write_pages(words, command, thread_count, ++pass_number);
    }
    for (size_t index = 0; command == "check" && index < words.size(); ++index) {
      if (words[index] != get_word(pass_number, index)) {
        throw std::runtime_error("word " + std::to_string(index) + " is wrong");
      }
    }
    std::cout << std::chrono::duration<double>(time).count() << '\n' << std::flush;
  }
}

}  // namespace

int main(int argument_count, char** arguments) try {
  if (argument_count != 4) {
    throw std::invalid_argument("usage: paging_benchmark floe|anonymous MEBIBYTES THREAD_COUNT");
  }
  const size_t size = std::stoull(arguments[2]) << 20;
  const size_t thread_count = std::stoull(arguments[3]);
  if (std::string_view(arguments[1]) == "floe") {
    const floe::Client client;
    run_commands(&client, client.open_region<uint64_t>("paging", size / sizeof(uint64_t)), thread_count);
    return 0;
  }
  void* const memory = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) {
    throw std::bad_alloc();
  }
  run_commands(nullptr, {static_cast<uint64_t*>(memory), size / sizeof(uint64_t)}, thread_count);
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
