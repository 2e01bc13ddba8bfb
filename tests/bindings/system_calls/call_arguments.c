/* Addresses, control messages, headers and path names in pages that the kernel cannot access. */
#include <netinet/in.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "io_test_support.h"

typedef struct {
  struct sockaddr_in receiver, sender;
  socklen_t address_size;
  _Alignas(struct cmsghdr) char control[64];
} SharedArguments;

static void drop_page_table_entries(void) { EXPECT(madvise(copy, kSize, MADV_DONTNEED) == 0); }

static int bind_socket(int type, struct sockaddr_in* result) {
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof(address);
  const int descriptor = socket(AF_INET, type, 0);
  EXPECT(bind(descriptor, &address, size) == 0 && getsockname(descriptor, &address, &size) == 0);
  *result = address;
  return descriptor;
}

static void check_datagram_addresses(void) {
  SharedArguments* shared = (void*)copy;
  const int descriptor = bind_socket(SOCK_DGRAM, &shared->receiver);
  shared->address_size = 4; /* The family and the port. */
  drop_page_table_entries();
  EXPECT(sendto(descriptor, "hello", 5, 0, &shared->receiver, sizeof(shared->receiver)) == 5);
  char text[8];
  drop_page_table_entries();
  EXPECT(recvfrom(descriptor, text, sizeof(text), 0, &shared->sender, &shared->address_size) == 5);
  EXPECT(shared->address_size == sizeof(shared->sender) && shared->sender.sin_port == shared->receiver.sin_port);
  EXPECT(shared->sender.sin_addr.s_addr == 0);
}

static void check_messages(void) {
  SharedArguments* shared = (void*)copy;
  struct mmsghdr* message = (void*)(copy + kSize - kPageSize); /* Its fault does not map `shared`. */
  struct msghdr* header = &message->msg_hdr;
  struct sockaddr_in address;
  const int descriptor = bind_socket(SOCK_DGRAM, &address);
  EXPECT(setsockopt(descriptor, SOL_SOCKET, SO_TIMESTAMP, &(int){1}, sizeof(int)) == 0);
  for (int is_array = 0; is_array < 2; ++is_array) {
    char text[8] = "";
    struct iovec segment = {text, sizeof(text)};
    memset(shared, 0, sizeof(*shared));
    *header =
        (struct msghdr){&shared->sender, sizeof(address), &segment, 1, shared->control, sizeof(shared->control), 0};
    EXPECT(sendto(descriptor, "hello", 5, 0, &address, sizeof(address)) == 5);
    drop_page_table_entries();
    EXPECT(is_array ? recvmmsg(descriptor, message, 1, 0, NULL) == 1 : recvmsg(descriptor, header, 0) == 5);
    EXPECT(strcmp(text, "hello") == 0 && shared->sender.sin_port == address.sin_port);
    EXPECT(header->msg_controllen < sizeof(shared->control) && CMSG_FIRSTHDR(header)->cmsg_type == SO_TIMESTAMP);
  }
}

static void check_accepted_address(void) {
  SharedArguments* shared = (void*)copy;
  struct sockaddr_in address;
  socklen_t size = sizeof(address);
  const int listener = bind_socket(SOCK_STREAM, &address);
  EXPECT(listen(listener, 1) == 0 && connect(socket(AF_INET, SOCK_STREAM, 0), &address, size) == 0);
  EXPECT(accept(listener, &shared->sender, &size) >= 0 && shared->sender.sin_family == AF_INET);
}

static void check_directory_relative_paths(void) {
  char directory_name[] = "paths-XXXXXX";
  const int directory = open(mkdtemp(directory_name), O_DIRECTORY);
  const char* old_name = strcpy(copy, "old");
  const char* new_name = strcpy(copy + kPageSize, "new");
  drop_page_table_entries();
  EXPECT(mkdirat(directory, old_name, 0700) == 0);
  drop_page_table_entries();
  EXPECT(renameat(directory, old_name, directory, new_name) == 0);
  drop_page_table_entries();
  EXPECT(faccessat(directory, new_name, F_OK, AT_EACCESS) == 0);
  drop_page_table_entries();
  EXPECT(unlinkat(directory, new_name, AT_REMOVEDIR) == 0);
  EXPECT(fchdir(directory) == 0 && creat(old_name, 0600) >= 0 && access("old", F_OK) == 0);
}

int main(int argument_count, char** arguments) {
  const TestCase cases[] = {TEST_CASE(check_datagram_addresses),
                            TEST_CASE(check_messages),
                            TEST_CASE(check_accepted_address),
                            TEST_CASE(check_directory_relative_paths),
                            {NULL, NULL}};
  EXPECT(argument_count == 4);
  return run_case(cases, arguments, 0);
}
