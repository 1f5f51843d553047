package dev.gtflow.storage.coding;

import java.util.Arrays;

/** Scalar and matrix arithmetic in GF(256), with the polynomial x^8 + x^4 + x^3 + x^2 + 1. */
final class GaloisField {
  static final int POLYNOMIAL = 0x11d;
  private static final int ORDER = 255;
  private static final int[] POWERS = new int[2 * ORDER];
  private static final int[] LOGARITHMS = new int[ORDER + 1];

  static {
    int value = 1;
    for (int exponent = 0; exponent < ORDER; exponent++) {
      POWERS[exponent] = value;
      POWERS[exponent + ORDER] = value;
      LOGARITHMS[value] = exponent;
      value = value < 0x80 ? value << 1 : (value << 1) ^ POLYNOMIAL;
    }
  }

  private GaloisField() {}

  static int multiply(int left, int right) {
    return left == 0 || right == 0 ? 0 : POWERS[LOGARITHMS[left] + LOGARITHMS[right]];
  }

  static int divide(int dividend, int divisor) {
    if (divisor == 0) {
      throw new ArithmeticException("divisor is 0");
    }
    return multiply(dividend, POWERS[ORDER - LOGARITHMS[divisor]]);
  }

  /** Returns the inverse of a nonsingular square matrix, by Gauss-Jordan elimination. */
  static int[][] invertMatrix(int[][] matrix) {
    int size = matrix.length;
    int[][] rows = new int[size][];
    for (int row = 0; row < size; row++) {
      rows[row] = Arrays.copyOf(matrix[row], 2 * size);
      rows[row][size + row] = 1;
    }
    for (int column = 0; column < size; column++) {
      int pivotIndex = column;
      while (rows[pivotIndex][column] == 0) {
        pivotIndex++;
      }
      int[] pivot = rows[pivotIndex];
      rows[pivotIndex] = rows[column];
      rows[column] = pivot;
      int divisor = pivot[column];
      Arrays.setAll(pivot, index -> divide(pivot[index], divisor));
      for (int[] row : rows) {
        int factor = row[column];
        if (row != pivot && factor != 0) {
          Arrays.setAll(row, index -> row[index] ^ multiply(factor, pivot[index]));
        }
      }
    }
    Arrays.setAll(rows, row -> Arrays.copyOfRange(rows[row], size, 2 * size));
    return rows;
  }
}
