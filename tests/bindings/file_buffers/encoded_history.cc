// Passes the index of each step to a streaming encoder, and writes the encoder's output to the file argv[1].
#include <floe/floe.h>
#include <unistd.h>

#include <array>
#include <cstdio>

#if defined(USE_ZSTD)
#include <zstd.h>
#elif defined(USE_OPENSSL)
#include <openssl/evp.h>
#else
#include <zlib.h>
#endif

namespace {

std::array<unsigned char, 1 << 18> output;

/// Returns the number of bytes that the encoder has stored in `output`.
size_t encode_record(uint64_t record) {
#if defined(USE_ZSTD)
  static ZSTD_CCtx* const context = ZSTD_createCCtx();
  ZSTD_inBuffer source{&record, sizeof(record), 0};
  ZSTD_outBuffer target{output.data(), output.size(), 0};
  ZSTD_compressStream2(context, &target, &source, ZSTD_e_continue);
  return target.pos;
#elif defined(USE_OPENSSL)
  // The filter holds the bytes of an incomplete block.
  static BIO* const memory = BIO_new(BIO_s_mem());
  static BIO* const filter = BIO_push(BIO_new(BIO_f_cipher()), memory);
  if (record == 0) {
    const std::array<unsigned char, 16> key{};
    BIO_set_cipher(filter, EVP_aes_128_ecb(), key.data(), nullptr, 1);
  }
  BIO_write(filter, &record, sizeof(record));
  size_t size = 0;
  BIO_read_ex(memory, output.data(), output.size(), &size);
  return size;
#else
  static z_stream stream{};
  if (stream.state == nullptr) {
    deflateInit2(&stream, Z_DEFAULT_COMPRESSION, Z_DEFLATED, -MAX_WBITS, MAX_MEM_LEVEL, Z_DEFAULT_STRATEGY);
  }
  stream.next_in = reinterpret_cast<Bytef*>(&record);
  stream.avail_in = sizeof(record);
  stream.next_out = output.data();
  stream.avail_out = output.size();
  deflate(&stream, Z_NO_FLUSH);
  return output.size() - stream.avail_out;
#endif
}

floe_step_result run_step(const floe_task* task, void* file) {
  fwrite(output.data(), 1, encode_record(task->step_index), static_cast<FILE*>(file));
  usleep(10000);
  return FLOE_STEP_NEXT;
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  FILE* const file = fopen(arguments[1], "ab");
  floe_client* client = nullptr;
  return floe_connect(nullptr, &client) == FLOE_OK && floe_run_task(client, run_step, file) == FLOE_STOPPED ? 0 : 1;
}
